# The serial ends of a large run
