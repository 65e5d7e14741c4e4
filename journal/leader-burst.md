# The leader in a burst of new runs

## The question for a cluster of 80 cores

On fresh virtual machines, the kernel takes a third of a cold leader's cores, and one machine with other users shows neither that nor the waits at 200 runs per second.
Which of a smaller heap, another compiler setting, an order by size and a limit on the running steps lets a cold leader of 8 cores start the median night at once?
