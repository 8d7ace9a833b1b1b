// Package snapshots tells stories of snapshots: their layers, exports, locks and schedules, and what losses do to them.
package snapshots
