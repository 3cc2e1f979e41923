//go:build !unix

package config

import "io/fs"

func getFileOwner(fs.FileInfo) fileOwner { return fileOwner{userID: -1, groupID: -1} }
