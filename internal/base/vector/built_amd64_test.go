//go:build !purego

package vector

// built means that this build has the assembly.
const built = true
