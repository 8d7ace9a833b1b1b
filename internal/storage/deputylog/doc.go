// Package deputylog keeps, on a server's disk, the logs of the units for which that server is the deputy.
//
// A log is a mark, and then changes, each with the mark that follows it. All logs share one run of files, so that one sync
// covers every unit's changes. A file is removed once no log that is still wanted has an entry in it.
// The package knows only which blocks a change replaces (blocks.go): replica.Deputy has the rules. format.go has the bytes.
package deputylog
