"""Records what clients send and receive while a cluster fails or changes, and checks that history."""
