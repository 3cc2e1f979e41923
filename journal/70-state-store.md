# 70. The state store: Pebble against an index in memory
