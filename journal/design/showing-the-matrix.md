# Showing 48,000 links so that one cable stands out

## The problem

The same view must work for 6 × 3 and for 400 × 120, in a browser and in a terminal, and without colour vision.

## The page

With servers as rows, the fleet needs 400 rows: 1,200 pixels of scrolling at 3 pixels each. With servers as columns
it is 1,280 by 480 and fits one screen, so the page transposes the terminal's layout. It is one canvas, redrawn only
when the matrix changes. A table of 48,000 elements was not tried. The page polls twice a second instead of holding a
stream: a whole view of the fleet was 123 KB and took 71 ms, and a poll that stops arriving is its own sign of staleness.

The states differ in lightness (up is palest, cut darkest, impaired between, unknown dotted), and carry a symbol when
a cell has 11 pixels or more.

Two first guesses were wrong, and only looking at a screenshot of 400 × 120 showed it. The tests passed both times.

- *Make a node's name red if it has any bad link.* One cut server turned all 120 gateways' names red, and one lossy
  gateway those of 200 servers: the labels pointed at everything but the fault. Now a bad cell is charged to the end that
  has the larger share of bad links.
- *Ring a bad cell if its row and its column have few faults.* The lone cut in the test lay in a row that also crossed a
  bad rack, so it got no ring, and was a dot of 3 by 4 pixels. Now a cell gets its ring if its four neighbours are good.

## The terminal

A letter a link makes 400 lines. Servers of one rack whose rows are the same share a line, so a healthy fleet takes 20
lines and one bad link adds one. Gateways' names read downwards. The folding fails on noise: a starved fleet with 8,000
scattered bad cells printed all 400 rows. That was left, since the noise is then the finding.
