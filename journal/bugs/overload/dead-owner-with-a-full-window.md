# An owner that hung and then lost power was refused on its return

An independent tester (a model) left an owner's replies unread for a minute, and then cut its machine off. Its return was refused for 52 s, where a silent connection should be fenced after 2.

The gateway took TCP's last answered window probe for a sign of life, and those grow up to two minutes apart. Now that [nothing waits for the window](sleeping-with-a-full-window.md), keepalives go on,
and a client that has stopped reading counts as there only if it answers one. That page has the test and the cost.
