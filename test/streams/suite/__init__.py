"""The cases, and the agent and workers that they run on."""
