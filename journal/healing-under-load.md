# Healing under load
