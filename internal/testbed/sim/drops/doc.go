// Package drops tells of servers that are lost, or only late, while many units are busy.
package drops
