"""Where the time of a load goes: the parts of bench/time-breakdown."""
