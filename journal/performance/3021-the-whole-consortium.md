# The whole consortium

## Question

`consortium` has never run whole at its full size: 1,800 s, with every fault and a checked history. What is its worst share, with two new seeds, and where does the time go?
One machine carries only a part of that fleet.
