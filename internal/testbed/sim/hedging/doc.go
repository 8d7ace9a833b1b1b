// Package hedging has the stories of reads that do without a slow copy.
package hedging
