# The demo judges every decision, not just the verdict that it shows

The first demo checked the verdict that stood during each cut, the fenced
gateways at that moment, the errors and the bytes moved. It passed on its first
run, with stalls of 30 to 66 ms on the four cuts that leave a route. But its own
output showed that, just after the many-to-many cut *healed*, the managers had
fenced a healthy gateway and then readmitted it. Nothing that the demo checked
looked at that stretch. It now holds every decision, from the cut until the
cluster is calm, to the scene's verdict.

**No safe route takes more than a cut between servers and gateways**, since any
node can relay. The last scene cuts both copies of a volume from every other
node, managers included. To the managers that is two servers down, so the verdict
is `down`; clients of that volume got EIO after 15.0 s, and service came back
0.1 s after the heal. Each volume is a single unit, so that the demo knows
exactly which volumes may see errors, and can fail if any other does.

Stalls are printed but not judged. They depend on the machine, and an exit status
that did too would say nothing about whether the answers were right.
