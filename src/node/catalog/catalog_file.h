#pragma once

#include <vector>

#include "base/wire/manifest.h"

// A catalog's file is a row of items, each with a checksum of its own, so that damage costs only the items it touches.
namespace framealign {

struct CatalogFile {
  uint64_t cluster = 0;
  CatalogNews contents;
  size_t damaged_places = 0;  // that reading it skipped
};

std::vector<std::byte> encode_catalog_file(uint64_t cluster, const CatalogNews& contents);
CatalogFile decode_catalog_file(ByteView bytes);

}  // namespace framealign
