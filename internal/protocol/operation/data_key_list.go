package operation

import "github.com/rivenmoor/heptad/internal/wire"

// ListDataKeyVersions returns the stored versions of a namespace's data key in ascending order. read makes one
// verified read, and fails unless its code is CODE_OK.
func ListDataKeyVersions(namespace string, read func(*wire.Query) (*wire.QueryResult, error)) ([]uint64, error) {
	var versions []uint64
	for afterVersion := uint64(0); ; afterVersion = versions[len(versions)-1] {
		query := &wire.DataKeyListQuery{Namespace: namespace, AfterVersion: afterVersion}
		result, err := read(&wire.Query{Kind: &wire.Query_DataKeyList{DataKeyList: query}})
		if err != nil {
			return nil, err
		}
		versions = append(versions, result.DataKeyVersions...)
		if len(result.DataKeyVersions) < wire.MaxPageCount {
			return versions, nil
		}
	}
}
