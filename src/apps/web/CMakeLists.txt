find_library(HTTP_PARSER http_parser REQUIRED)
framealign_part(web fa_io)
target_link_libraries(fa_web PRIVATE ${HTTP_PARSER})
