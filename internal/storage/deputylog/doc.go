// Package deputylog keeps, on a server's disk, the logs of the units for which that server is the deputy.
//
// A log is a mark, and then changes, each with the mark that follows it. All logs share one run of files, so that one sync
// covers every unit's changes. space.go says how a log that is dropped gives its space back.
// The package knows only which blocks a change replaces (blocks.go): replica.Deputy has the rules. format.go has the bytes.
package deputylog
