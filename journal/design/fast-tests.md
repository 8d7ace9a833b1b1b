# Faster tests, with none left out

CI took 26 minutes on 32 cores, and the README's test command did not pass on two.
The aim was 12 minutes and 20, with no test's limits, timing, workload or seed changed.

The machine was busy with other work throughout, at a load of 50 to 170. Wall times are therefore upper bounds,
and the same work's processor time varied by up to a third. Variants were only compared side by side.

## Where the time went

Each stage ran after the last, and none could use the machine.

| stage | processor time | what bounded it |
| --- | --- | --- |
| `guest` | 34 min | Three tests in series. The longest played ten steps in series, on one emulated processor. |
| `sim` | 27 min | One package, in which 181 top-level tests were not parallel. On 16 threads it took 7 min 43 s, and used 3.4 cores. |
| `outside` | not measured | Waiting: its 169 scenarios last 57 minutes in all. |
| `e2e` | 4.5 min | Waiting: its tests last 16 minutes in all. |
| the other packages | 8.5 min | `policy`, `store`, `model`, `bench` and `link` take about a minute each. |
| the scripts | little | Two wait out a deadline of two minutes. |

## The simulation

Its tests are now in nine packages, and every one is parallel. A program did the split from the type checker's
view of who uses what: a declaration that two areas need moved to `sim`, and was exported. The list of tests is the same before and after.
With two threads a package, all nine took 3 min 56 s side by side, and 20 minutes of processor time.

A bubble of `synctest` is nearly serial, so more threads only add wake-ups and contention. Six seeds took 42 s of
processor time on one thread or two, and 50 s on twelve.

We hoped for a hot spot, and the profile is flat. Half of it is Go's scheduler, timers, stacks and collector. Each row adds to the one above.

| change | its share of the profile | six seeds, three runs | kept |
| --- | --- | --- | --- |
| Set a pipe's timer from a shallower stack. Each write comes from a new goroutine, which outgrew its first stack in the timer heap. | 6.5% | 38.5, 37.6, 41.0 s | yes |
| A write deadline wakes no reader | 2%, and the wake-ups | 35.6, 39.8, 39.7 s | yes |
| Reuse the room of a pipe's only segment | 2% | 37.1, 39.3, 38.4 s | yes |
| `GOGC=200` | | 35.6, 35.3, 36.7 s | no |

The first three are each within the noise, though each left the profile. Together they gain about 6%: 44.8, 37.8 and 32.4 s,
beside 49.0, 39.0 and 34.5 s. `GOGC=400` gained 5% and more than doubled the memory, of which `overload` already takes 8 GB.
A ballast of 256 MiB gained 2%, which is not worth a trick. Not shrinking stacks gained nothing.

Links could write inline on the simulated network, as they do on TCP, and save a goroutine for each write.
That was not tried: it changes the interleavings that the tests explore.

A simulation gives its process the lowest priority. `go test ./...` runs it beside `e2e`, whose tests real clocks judge.

## The guests

CI runs half as many of these tests at once as they have cores. With as many, over 20 guests shared 12 cores, and two that ran `attach` once missed their five minutes for a set-up:
`mkfs.xfs` ended, but took three. No test's limit has changed. Whether that step has become slower since c42e6f0d was not measured.

The day is three stories, in each of three ways to connect, and the other two tests run beside them.
Every story ends with the poweroff and another workstation's `fsck` and read-back, which used to come once.
What is lost is one step's effect on a step of another story. The processor time grew from 34 to 48 minutes, for six more set-ups.
On 12 busy cores the suite took 8 min 14 s, where it had taken about 20 minutes.

The image is cached by its recipe's hash, and takes 84 s to build. An uncompressed kernel would save about 10 s a boot,
and was left out. Running part of the day only at night would have been quicker still, but then a change could break it unseen.

## The stages

With 24 cores or more, `outside` has three eighths of them to itself. It held all 169 scenarios with ten labs on 12 busy cores,
in 352 s, and CI runs nine. The guests have another three eighths. The README's command has half of those and the last quarter,
since the guests use two cores until their disk is built. The scripts follow it, on that quarter. Vet and lint run at the lowest priority.
With fewer cores the stages run in series.

One whole run, on 30 cores at a load of up to 314, with empty caches of modules, builds and the image, took **778 s**.
Debian's packages were installed already. The tests' own processes peaked at 23 GiB.

| stage | took | ended at |
| --- | --- | --- |
| Go's tools, and the build | 69 s | 69 s |
| vet, then lint | 278 s | 349 s |
| the README's command | 311 s | 380 s |
| the scripts | 125 s | 505 s |
| `outside`, with eight labs | 455 s | 524 s |
| the guests | 709 s | 778 s |

In that run the README's command had all the guests' cores, which was a mistake: their image took about 290 s, not 84, and everything
of theirs waits for it. It now has half. With that split, little else running, and the image built afresh, a run took **755 s**, of which the guests took 741.
Beside other work at a load of 300, ten guests missed their five minutes for a boot: the four consoles that were read showed boots of three to four minutes.

That split [starved the labs](../bugs/overload/starved-lab-missed-its-recovery.md), so the README's command is now three stages, and the scripts follow `outside`.

| stage | packages | cores of 32 |
| --- | --- | --- |
| `units` | All but those below, four at a time | The last 8 |
| `labs` | `e2e`, four tests at a time, after `units` | The same |
| `untimed` | The simulation, the models and the heavy pure cores | Those and the guests' 12, as `SCHED_IDLE` in a session of the least weight. So are the static checks. |

Fuzzing stops after a count of inputs. With a time, busy cores tested less.

## Two cores, and `-short`

The README's command took 20 min 49 s on two cores with an empty build cache, before the last two changes to the simulated network.
With them, more tests, and the README's `go build` done first, it passed in **19 min 46 s**, and 36.7 minutes of processor time.
The cores are 93% busy, so only cheaper tests will shorten it, and there is no room for new ones.

`-short` leaves out `e2e`, `bench`'s labs and the random schedules. It took **148 s** on 30 cores that had other work,
and 35 minutes of processor time. The simulation's packages end last.

Since then the simulation, with the links' and the managers' own tests, has grown to 37 minutes of processor time, so two cores no longer do it all in 20.
Its profile is still flat: four seeds took 27 s on one thread, 31 s on four and 31 s on sixteen.
The pure cores' tests have tiny heaps, and collect all the time. With `GOGC=800` and `-short`, `verdict` took 25 s for 60, `placement` 42 for 80 and `store` 123 for 153.
That is about 4% of the whole, and has not been taken.

### A sample

The whole suite then passed an hour of processor time, which no tuning fits into 20 minutes of two cores. So the README's command must leave something out.

| option | outcome |
| --- | --- |
| Put the simulation behind a build tag | Not taken. A newcomer would run none of the tests that matter most. |
| Mark each long story by hand | Not taken. Of about 900 tests none dominates, and the marks would go stale. |
| Play the simulations whose name's checksum divides by eight | Taken. It is one line, reaches every area and the random schedules, and grows an eighth as fast as the suite. One in five took about 6 minutes of processor time, without the random schedules. |
| Have CI play only the other seven eighths afterwards | Not taken. `TestSeeds` also judges its seeds together, so that would change a test. CI plays the sample twice. |

`-short` now plays every unit test, that sample, four labs and the model of a unit. It never makes a test smaller. Some long tests of pure cores became parallel.

| `go test -short -timeout 20m ./...`, beside other work | took | processor time |
| --- | --- | --- |
| Two cores, empty build cache, after the README's `go build` (about 90 s), with every model and the package's builds | 18 min 26 s | 31.8 min |
| The same without those | **10 min 37 s** | 20.3 min |
| 32 cores, with most of it already compiled | **93 s** | 19.5 min |

We had missed the package's builds, which take under a minute with a warm cache and 250 s with an empty one. Labs shared the first run's cores for five minutes, and no test failed.

In CI that command is the stage `quick`, in place of `units`. `untimed`, `bench-and-deb` and `labs` play in full the packages that it samples,
and the filter fails if `-short` skips a test of any other package. These stages have not yet been timed together.

## Chance failures

`nbd`'s `TestALongTrimIsChargedForEachStretch` failed once in 48 runs of its package on busy cores, and never in 1,500 runs alone.
It looked like a leak of memory, and was the test's fault. A long trim is answered with its last piece, while the goroutine of another piece
may have yet to give back its charge. The check now waits until those goroutines have ended, which lets no virtual time pass.
With a delay planted at that point, the old check failed 20 times of 20 and the new one passed 20.

`outside`'s `random-everything` once could not start a manager again: "another program took m2's port 11456". A lab keeps a stopped node's
socket bound, but left `SO_REUSEADDR` on it, and so does a lab that returns to its own ports. The lab that `e2e` unpacks from an
old release's data has ports from 11445 up, and took it. Running the two stages side by side makes that likelier. A stopped node's socket now
has the option off. `TestNoOtherLabTakesAStoppedNodesPort` fails without that.

`e2e`'s `TestWriteHeldInTheNetworkNeverLandsOnANewerOne` once got a read-only export just after closing its last connection,
and never in 180 runs alone. We suspected the gateway's probe. But the other tests fork all the time, and until its exec a child holds
every socket, so a `Close` need not end a connection. A copy of the descriptor, planted for 100 ms, gave the same failure and log line
3 times of 3. The test client now shuts its socket down before closing it, and passes with that copy.

## Three more chance failures

- `TestDecidesACrowdedBlock` takes 0.9 s alone, and once took 13 s beside the other packages. The checker's search then met its 10 s time-out, and called a right history undecided.
  It is now given up only after 2,000,000 steps as well, which is about 1.5 s of an idle core. That history needs 855,000.
- The guest's iSCSI discovery once offered no CHAP, though `iscsid.conf` had it. In open-iscsi's source, `iscsiadm` asks `iscsid` where that file is, and goes on without it if there is no answer.
  The failure came just after a restart of `iscsid` on overloaded cores, so that is the likely cause; it was not reproduced. The test now makes each record until it shows CHAP, before it contacts the target.
- `TestRoomIsTakenBeforeTheWriteWhereAWriteBackMayFindNone` failed once in about 2,000 runs. It compared the whole disk's use before and after, which another file's growth also changes.
  It now counts the holes in the range itself. It passed 1,500 runs, and fails for every write if the store takes no room first.
