"""Nights on hosts of several sizes, with current hosts and rules on where a VM may run."""
