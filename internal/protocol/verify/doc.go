// Package verify holds the checks that need only bytes and the cluster file.
// Workers, witnesses and auditors all use these, and no others.
//
// To see all that a worker trusts, read these files, and then lock/summary.go and job/job.go:
//
//	verify.go     a majority of the shard's witnesses has signed a batch
//	delivery.go   an entry is in that batch, keeps the lock rules and fits its request
//	clippings.go  the same for the items that an agent has cut out for one call
//	call.go       those items answer that very call, and what they say
//	handover.go   the witnesses have handed over to a new cluster file
package verify
