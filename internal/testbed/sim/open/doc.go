// Package open has stories of known issues. Each moves to its area's package with its fix.
package open
