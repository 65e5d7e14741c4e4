"""Synthetic nights of a hosting company. nights.ini holds the parameters of each."""
