// Package snapshots tells stories of the layers that servers keep. Its tests make the leader's calls themselves.
package snapshots
