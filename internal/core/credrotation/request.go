package credrotation

// Request is a process's request to rotate one credential now.
type Request struct {
	RevokesPrevious bool
	// requiredGeneration fulfills the request. It is 0 until the first AddToRecord.
	requiredGeneration uint64
	// originSequence identifies the history to which requiredGeneration refers.
	originSequence uint64
}

// AddToRecord adds the request to the record of o, unless that fulfills it. It never asks for more rotations than a
// new request would, and starts again if the record has another history, whose generation proves no rotation.
func (r *Request) AddToRecord(o *Observation, policy Policy) (isComplete, isChanged bool) {
	generation, originSequence := o.ComputeRequiredGeneration(policy, r.RevokesPrevious), o.getOriginSequence()
	if r.requiredGeneration == 0 || originSequence != r.originSequence || generation < r.requiredGeneration {
		r.requiredGeneration, r.originSequence = generation, originSequence
	}
	if r.IsFulfilledBy(o.Record.Generation) {
		return true, false
	}
	return false, o.Record.AddRequest(r.requiredGeneration, r.RevokesPrevious)
}

// IsFulfilledBy reports whether generation of the record in the last AddToRecord fulfills the request.
func (r *Request) IsFulfilledBy(generation uint64) bool { return generation >= r.requiredGeneration }
