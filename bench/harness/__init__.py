"""The end-to-end benchmark harness. It uses only the command line, so it can time any version of Roundpack."""
