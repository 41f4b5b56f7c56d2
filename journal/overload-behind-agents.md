# Overload behind agents
