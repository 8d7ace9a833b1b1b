// Package three has the stories of units with three copies.
package three
