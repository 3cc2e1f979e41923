package agent

import (
	"bytes"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxPatchDepth bounds the cost of a merge, which parses a nested object once per level.
const maxPatchDepth = 32

// applyMergePatch implements RFC 7396. Members that patch does not name keep their bytes.
func applyMergePatch(target, patch jsontext.Value, depth int) (jsontext.Value, error) {
	if patch.Kind() != '{' {
		return patch, nil
	}
	if depth >= maxPatchDepth {
		return nil, newBadRequestError("the patch nests objects deeper than the limit of %d", maxPatchDepth)
	}
	members, changes := jsonObject{}, jsonObject{}
	if target.Kind() != '{' {
		target = jsontext.Value("{}")
	}
	if json.Unmarshal(target, &members) != nil || json.Unmarshal(patch, &changes) != nil {
		return nil, newBadRequestError("the patch or the stored value is not a JSON object")
	}
	for name, change := range changes {
		if change.Kind() == 'n' {
			delete(members, name)
			continue
		}
		var err error
		if members[name], err = applyMergePatch(members[name], change, depth+1); err != nil {
			return nil, err
		}
	}
	return appendJSON(nil, members), nil
}

// appendSubkeys appends object with null in place of every leaf, and of everything below maxDepth
// levels if that is positive.
func appendSubkeys(destination, object []byte, maxDepth int64) []byte {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(object))
	_, _ = decoder.ReadToken() // The object is valid, so no read fails.
	return appendMemberNames(destination, decoder, maxDepth)
}

// appendMemberNames starts after an object's opening brace, and consumes its closing brace.
func appendMemberNames(destination []byte, decoder *jsontext.Decoder, remainingDepth int64) []byte {
	destination = append(destination, '{')
	for isFirst := true; decoder.PeekKind() == '"'; isFirst = false {
		if !isFirst {
			destination = append(destination, ',')
		}
		name, _ := decoder.ReadValue()
		destination = append(append(destination, name...), ':')
		if decoder.PeekKind() != '{' || remainingDepth == 1 {
			_ = decoder.SkipValue()
			destination = append(destination, jsonNull...)
			continue
		}
		_, _ = decoder.ReadToken()
		if decoder.PeekKind() == '}' {
			_, _ = decoder.ReadToken()
			destination = append(destination, jsonNull...)
			continue
		}
		destination = appendMemberNames(destination, decoder, remainingDepth-1)
	}
	_, _ = decoder.ReadToken()
	return append(destination, '}')
}
